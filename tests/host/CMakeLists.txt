gracetree_add_test(host_test
                   SOURCES api_test.cpp grace_test.cpp heap_test.cpp sharing_test.cpp upgrade_test.cpp
                           writer_test.cpp
                   LIBRARIES gracetree PROCESSORS 2)
target_compile_definitions(host_test PRIVATE GRACETREE_SAMPLES="${CMAKE_CURRENT_SOURCE_DIR}/samples")

add_executable(make_segment samples/make_segment.cpp)
gracetree_configure(make_segment)
target_link_libraries(make_segment PRIVATE gracetree_instrumented)

# The crash tests cover every step that the source marks, so a new mark cannot go untested.
file(GLOB_RECURSE host_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/host/*.[ch]pp)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${host_sources})
set(steps "")
foreach(source IN LISTS host_sources)
  file(READ ${source} text)
  string(REGEX MATCHALL "step\\(\"[a-z_.]+\"\\)" marks "${text}")
  list(APPEND steps ${marks})
endforeach()
list(TRANSFORM steps REPLACE "step\\((.*)\\)" "\\1,")
set(heap_steps ${steps})
set(heap_marks "^\"(structure|sweep|extent|hollow)\\.")
list(FILTER steps EXCLUDE REGEX ${heap_marks})
list(FILTER heap_steps INCLUDE REGEX ${heap_marks})
list(JOIN steps "\n" steps)
list(JOIN heap_steps "\n" heap_steps)
file(CONFIGURE OUTPUT marked_steps.inc CONTENT "${steps}\n")
file(CONFIGURE OUTPUT heap/marked_heap_steps.inc CONTENT "${heap_steps}\n")

add_library(host_rig STATIC rig.cpp)
gracetree_configure(host_rig)
target_include_directories(host_rig PRIVATE ${PROJECT_SOURCE_DIR}/tests PUBLIC ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(host_rig PUBLIC gracetree_instrumented)

gracetree_add_test(host_overtaking_test SOURCES overtaking_test.cpp LIBRARIES gracetree_instrumented)
gracetree_add_test(host_torture_test SOURCES torture_test.cpp LIBRARIES host_rig PROCESSORS 4)
gracetree_add_test(host_crash_test SOURCES crash_test.cpp LIBRARIES host_rig PROCESSORS 2 LABELS no-tsan)
