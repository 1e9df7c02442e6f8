add_library(gracetree INTERFACE)
target_include_directories(gracetree INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
add_library(gracetree::gracetree ALIAS gracetree)
