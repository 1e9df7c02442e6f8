gracetree_add_test(rcu_lifetime_test SOURCES rcu_lifetime_test.cpp LIBRARIES scenario_support LABELS no-tsan)
gracetree_add_test(compat_test SOURCES c_api_test.cpp rcu_test.cpp LIBRARIES scenario_support PROCESSORS 2)
