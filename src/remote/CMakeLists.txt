# gRPC stays in this library, which only gracetree-remote links.
pkg_check_modules(GRPC REQUIRED IMPORTED_TARGET GLOBAL grpc++ protobuf)
find_program(PROTOC protoc REQUIRED NO_CMAKE_FIND_ROOT_PATH)
find_program(GRPC_PLUGIN grpc_cpp_plugin REQUIRED NO_CMAKE_FIND_ROOT_PATH)

set(generated gracetree.pb.cc gracetree.grpc.pb.cc gracetree.pb.h gracetree.grpc.pb.h)
add_custom_command(OUTPUT ${generated} DEPENDS gracetree.proto
                   COMMAND ${PROTOC} -I ${CMAKE_CURRENT_SOURCE_DIR} --cpp_out=. --grpc_out=.
                           --plugin=protoc-gen-grpc=${GRPC_PLUGIN} gracetree.proto)
add_library(gracetree_messages STATIC ${generated})
target_include_directories(gracetree_messages SYSTEM PUBLIC ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(gracetree_messages PUBLIC PkgConfig::GRPC)
# Debian's Abseil includes <ciso646>, which has a #warning in new standard libraries.
target_compile_options(gracetree_messages PUBLIC -Wno-cpp)

add_library(gracetree_remote STATIC apply.cpp backups.cpp callers.cpp calls.cpp change_stream.cpp client.cpp connection.cpp convert.cpp
            link.cpp listener.cpp loads.cpp memory_budget.cpp rollouts.cpp serve.cpp served_host.cpp server.cpp sets.cpp
            sockets.cpp)
gracetree_configure(gracetree_remote)
target_link_libraries(gracetree_remote PUBLIC gracetree_service PRIVATE gracetree_messages gracetree_observe)
