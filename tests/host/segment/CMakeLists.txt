gracetree_add_test(host_segment_test SOURCES identity_test.cpp shortage_test.cpp
                   LIBRARIES scenario_support LABELS no-tsan)
