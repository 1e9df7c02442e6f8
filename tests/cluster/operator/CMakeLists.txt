find_package(spdlog REQUIRED)

gracetree_add_test(cluster_operator_test SOURCES certificates_test.cpp down_test.cpp
                   LIBRARIES gracetree_cluster spdlog::spdlog OpenSSL::SSL PROCESSORS 2)
add_dependencies(cluster_operator_test gracetree_cli)

# The long form is `careless.py build/release/gracetree FIRST_SEED 40 60`.
foreach(seed 1 2)
  add_test(NAME CarelessOperator.Seed${seed}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/careless.py $<TARGET_FILE:gracetree_cli> ${seed} 1 30)
  set_tests_properties(CarelessOperator.Seed${seed} PROPERTIES LABELS release-only PROCESSORS 2 TIMEOUT 600)
endforeach()

add_test(NAME NamedMembers.AreDialledAtEachAddressAndTellSystemdThatTheyHaveStarted
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/named_members.py $<TARGET_FILE:gracetree_cli>)
set_tests_properties(NamedMembers.AreDialledAtEachAddressAndTellSystemdThatTheyHaveStarted
                     PROPERTIES LABELS release-only TIMEOUT 300 SKIP_RETURN_CODE 77)
