# A model is a file with an `init`. It is checked for safety and liveness, and once for each mutation that its
# opening comment lists as "WITHOUT_NAME (property)".
file(GLOB files CONFIGURE_DEPENDS *.pml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})

function(add_model_test name)
  add_test(NAME model.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check ${ARGN})
  set_tests_properties(model.${name} PROPERTIES LABELS release-only TIMEOUT 600)
endfunction()

foreach(file IN LISTS files)
  file(READ ${file} text)
  if(NOT text MATCHES "\ninit {")
    continue()
  endif()
  cmake_path(GET file STEM model)
  add_model_test(${model}.safety ${model} safety)
  add_model_test(${model}.liveness ${model} liveness)
  string(REGEX MATCHALL "WITHOUT_[A-Z_]+ \\([a-z]+\\)" mutations "${text}")
  foreach(mutation IN LISTS mutations)
    string(REGEX MATCH "(.*) \\((.*)\\)" parts "${mutation}")
    add_model_test(${model}.fails.${CMAKE_MATCH_1} ${model} ${CMAKE_MATCH_2} ${CMAKE_MATCH_1})
  endforeach()
endforeach()
