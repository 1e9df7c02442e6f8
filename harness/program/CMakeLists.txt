add_executable(gracetree-run run.cpp)
gracetree_configure(gracetree-run)
target_link_libraries(gracetree-run PRIVATE gracetree_command_line gracetree_fleet)
add_dependencies(gracetree_cli gracetree-run)
