find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(REMOVE_ITEM sources ${CMAKE_CURRENT_SOURCE_DIR}/main.cpp)
add_library(protocol_sim STATIC ${sources})
add_library(protocol_sim_main OBJECT main.cpp)
gracetree_configure(protocol_sim)
gracetree_configure(protocol_sim_main)
target_include_directories(protocol_sim PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(protocol_sim PUBLIC gracetree_protocol)
target_link_libraries(protocol_sim_main PUBLIC protocol_sim CLI11::CLI11)

add_executable(gracetree-sim)
target_link_libraries(gracetree-sim PRIVATE protocol_sim_main)
