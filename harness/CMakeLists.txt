# What `gracetree run` starts. The audit and the simulator are built with the tests.
foreach(part checker runner fleet program)
  add_subdirectory(${part})
endforeach()
