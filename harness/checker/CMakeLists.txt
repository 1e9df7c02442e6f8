find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)

# Not gracetree_configure: src/ and include/ stay off this program's include path.
add_executable(gracetree-check input.cpp judge.cpp version_history.cpp main.cpp)
target_compile_options(gracetree-check PRIVATE -Wall -Wextra -Wshadow -Wno-missing-field-initializers
                                               $<$<BOOL:${GRACETREE_WERROR}>:-Werror>)
target_link_libraries(gracetree-check PRIVATE CLI11::CLI11 fmt::fmt-header-only nlohmann_json::nlohmann_json)

# The other end of the stream, which programs under check link. The checker does not.
add_library(gracetree_check_stream STATIC ${PROJECT_SOURCE_DIR}/harness/runner/check_stream.cpp)
gracetree_configure(gracetree_check_stream)
target_include_directories(gracetree_check_stream PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(gracetree_check_stream PRIVATE nlohmann_json::nlohmann_json)
add_dependencies(gracetree_check_stream gracetree-check)
