find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(gracetree_cli ${sources})
gracetree_configure(gracetree_cli)
set_target_properties(gracetree_cli PROPERTIES OUTPUT_NAME gracetree)
target_compile_definitions(gracetree_cli PRIVATE GRACETREE_VERSION="${PROJECT_VERSION}")
target_link_libraries(gracetree_cli PRIVATE CLI11::CLI11 gracetree_fleet gracetree_workload gracetree_classifier
                                            gracetree_cluster gracetree_observe)
