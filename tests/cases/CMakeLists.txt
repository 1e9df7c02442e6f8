# Each case compiles its own programs, against an installed tree. These targets are never built: they tell clang-tidy how.
file(GLOB_RECURSE urcu_programs CONFIGURE_DEPENDS api/*.c api/*.cpp)
file(GLOB_RECURSE programs CONFIGURE_DEPENDS *.c *.cpp)
list(REMOVE_ITEM programs ${urcu_programs})

add_library(case_programs OBJECT EXCLUDE_FROM_ALL ${programs})
target_include_directories(case_programs PRIVATE lib ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/examples
                                                 ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(case_programs PRIVATE _GNU_SOURCE)

add_library(case_urcu_programs OBJECT EXCLUDE_FROM_ALL ${urcu_programs})
target_include_directories(case_urcu_programs PRIVATE lib)
target_link_libraries(case_urcu_programs PRIVATE gracetree::urcu)
target_compile_definitions(case_urcu_programs PRIVATE _GNU_SOURCE CONTROL=0)

# Some of those programs are written for DPDK.
pkg_check_modules(DPDK_FOR_CASES IMPORTED_TARGET libdpdk)
if(DPDK_FOR_CASES_FOUND)
  target_link_libraries(case_urcu_programs PRIVATE gracetree::dpdk PkgConfig::DPDK_FOR_CASES)
  target_compile_definitions(case_urcu_programs PRIVATE ALLOW_EXPERIMENTAL_API)
endif()
