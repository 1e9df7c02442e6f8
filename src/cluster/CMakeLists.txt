add_subdirectory(protocol)

find_package(Boost REQUIRED)
pkg_check_modules(NGHTTP2 REQUIRED IMPORTED_TARGET GLOBAL libnghttp2)
find_package(OpenSSL REQUIRED GLOBAL)
find_package(SQLite3 REQUIRED GLOBAL)
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
find_package(tomlplusplus REQUIRED)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/cluster/protocol/")
add_library(gracetree_cluster STATIC ${sources})
gracetree_configure(gracetree_cluster)
target_link_libraries(gracetree_cluster
                      PUBLIC gracetree
                      PRIVATE gracetree_protocol Boost::headers PkgConfig::NGHTTP2 OpenSSL::SSL SQLite::SQLite3
                              nlohmann_json::nlohmann_json spdlog::spdlog tomlplusplus::tomlplusplus)
string(REPLACE "." "," release_numbers ${PROJECT_VERSION})
set_source_files_properties(agent/upgrader.cpp PROPERTIES COMPILE_DEFINITIONS GRACETREE_RELEASE_NUMBERS=${release_numbers})
# Asio 1.22 chooses its allocator by whether a standard header came first, and so can differ between files.
target_compile_definitions(gracetree_cluster PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
