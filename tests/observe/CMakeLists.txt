# For alerts.py, which CI runs, since it needs promtool.
add_executable(misbehave misbehave.cpp)
gracetree_configure(misbehave)
target_link_libraries(misbehave PRIVATE gracetree)
add_dependencies(misbehave gracetree_cli)

gracetree_add_test(observe_test SOURCES observe_test.cpp LIBRARIES scenario_support gracetree_observe)
