if(NOT TARGET gracetree_bench)
  return()
endif()

# gracetree-bench, with these four calls of the agent sent through overlap.cpp.
set(MAKE_TRANSPORT _ZN9gracetree7cluster9TransportC1ERN4asio10io_contextERKNS0_6ConfigEjRN6spdlog6loggerENS1_8HandlersE)
set(SEND _ZN9gracetree7cluster9Transport4sendEjNS0_7ChannelESt17basic_string_viewIcSt11char_traitsIcEES6_)
set(COMMIT _ZN9gracetree8protocol8LogStore6commitEPKNS0_5BatchERKNS0_6LedgerEbNSt6chrono10time_pointINS8_3_V212steady_clockENS8_8durationIlSt5ratioILl1ELl1000000EEEEEE)
set(APPLY _ZN9gracetree7cluster7Applier5applyENS_8protocol8DeliveryE)

add_executable(gracetree-bench-overlapped overlap.cpp $<TARGET_OBJECTS:gracetree_bench>)
gracetree_configure(gracetree-bench-overlapped)
target_link_libraries(gracetree-bench-overlapped PRIVATE gracetree_baselines gracetree_cluster)
add_dependencies(gracetree-bench-overlapped gracetree_cli)
foreach(call MAKE_TRANSPORT SEND COMMIT APPLY)
  target_compile_definitions(gracetree-bench-overlapped PRIVATE ${call}="${${call}}")
  target_link_options(gracetree-bench-overlapped PRIVATE LINKER:--wrap=${${call}})
endforeach()
