find_package(fmt REQUIRED)

gracetree_add_test(layout_test SOURCES layout_test.cpp LIBRARIES gracetree_classifier fmt::fmt)
# Private fields lie in shared memory too.
target_compile_options(layout_test PRIVATE -fno-access-control -Wno-invalid-offsetof)
