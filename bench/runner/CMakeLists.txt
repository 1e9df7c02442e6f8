add_executable(gracetree_bench main.cpp broken_trackers.cpp none_tracker.cpp)
gracetree_configure(gracetree_bench)
set_target_properties(gracetree_bench PROPERTIES OUTPUT_NAME gracetree-bench)
# The peers register themselves, so they are an object library.
target_link_libraries(gracetree_bench PRIVATE gracetree_baselines $<TARGET_NAME_IF_EXISTS:gracetree_peers>)
# It starts `gracetree watch`.
add_dependencies(gracetree_bench gracetree_cli)
