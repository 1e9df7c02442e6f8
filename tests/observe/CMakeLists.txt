# For alerts.py, which CI runs, since it needs promtool.
add_executable(misbehave misbehave.cpp)
gracetree_configure(misbehave)
target_link_libraries(misbehave PRIVATE gracetree)
add_dependencies(misbehave gracetree_cli)
