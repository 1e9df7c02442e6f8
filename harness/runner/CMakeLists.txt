find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/check_stream.cpp$")  # a library of its own: see ../checker
add_library(gracetree_workload STATIC ${sources})
gracetree_configure(gracetree_workload)
target_link_libraries(gracetree_workload PUBLIC fmt::fmt Threads::Threads CLI11::CLI11
                                                gracetree_classifier gracetree_check_stream
                                         PRIVATE nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus)

set(main_job_file ${PROJECT_SOURCE_DIR}/harness/workloads/main.toml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${main_job_file})
file(READ ${main_job_file} main_job)
configure_file(main_job.hpp.in generated/workload/main_job.hpp @ONLY)
target_include_directories(gracetree_workload PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
