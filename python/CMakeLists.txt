# The package's one compiled module. It lies beside the library, where the package looks for both.
add_library(fairfetch_rows MODULE rows.cpp)
target_include_directories(fairfetch_rows SYSTEM PRIVATE ${python_INCLUDE_DIRS})
target_link_libraries(fairfetch_rows PRIVATE fairfetch::fairfetch)
set_target_properties(fairfetch_rows PROPERTIES PREFIX "" OUTPUT_NAME _rows SUFFIX .abi3.so
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/fairfetch INSTALL_RPATH $ORIGIN/..)
add_dependencies(fairfetch fairfetch_rows)
install(TARGETS fairfetch_rows DESTINATION lib/fairfetch COMPONENT runtime)
