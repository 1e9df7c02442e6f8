find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)

# main(), which runs whichever commands are linked beside it.
add_library(gracetree_command_line OBJECT main.cpp)
gracetree_configure(gracetree_command_line)
target_compile_definitions(gracetree_command_line PRIVATE GRACETREE_VERSION="${PROJECT_VERSION}")
target_link_libraries(gracetree_command_line PUBLIC CLI11::CLI11 fmt::fmt)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
list(REMOVE_ITEM sources ${CMAKE_CURRENT_SOURCE_DIR}/main.cpp)
add_executable(gracetree_cli ${sources})
gracetree_configure(gracetree_cli)
set_target_properties(gracetree_cli PROPERTIES OUTPUT_NAME gracetree)
target_link_libraries(gracetree_cli PRIVATE gracetree_command_line gracetree_classifier gracetree_cluster
                                            gracetree_observe)
