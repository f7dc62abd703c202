# The shared library, `cmake --install` and the .deb. An installation has the same bin/ and lib/ as
# the build tree, so its parts find each other wherever it is put.
include(CMakePackageConfigHelpers)

# The library that programs link. It exports the C ABI alone.
add_library(fairfetch_shared SHARED
  $<TARGET_OBJECTS:ff_client> $<TARGET_OBJECTS:ff_table> $<TARGET_OBJECTS:ff_mapping>)
add_library(fairfetch::fairfetch ALIAS fairfetch_shared)
target_link_libraries(fairfetch_shared PRIVATE ff_mapping)
# It stays loaded after a dlclose, since it has code to run at each thread's end.
target_link_options(fairfetch_shared PRIVATE
  LINKER:--as-needed,-z,nodelete,--version-script=${PROJECT_SOURCE_DIR}/packaging/exports.map)
target_include_directories(fairfetch_shared INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
set_target_properties(fairfetch_shared PROPERTIES OUTPUT_NAME fairfetch EXPORT_NAME fairfetch
  LINKER_LANGUAGE CXX VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR})
include(cmake/standalone.cmake)

install(TARGETS fairfetch fairfetch_lab DESTINATION bin COMPONENT runtime)
install(TARGETS fairfetch_preload DESTINATION lib/fairfetch COMPONENT runtime)
install(TARGETS fairfetch_shared EXPORT fairfetch
  LIBRARY DESTINATION lib COMPONENT runtime NAMELINK_COMPONENT development
  INCLUDES DESTINATION include)
install(DIRECTORY scenarios DESTINATION share/fairfetch COMPONENT runtime)

install(DIRECTORY include/fairfetch DESTINATION include COMPONENT development)
install(EXPORT fairfetch NAMESPACE fairfetch:: FILE fairfetch-config.cmake
  DESTINATION lib/cmake/fairfetch COMPONENT development)
write_basic_package_version_file(fairfetch-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/fairfetch-config-version.cmake
  DESTINATION lib/cmake/fairfetch COMPONENT development)
configure_file(packaging/fairfetch.pc.in fairfetch.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/fairfetch.pc DESTINATION lib/pkgconfig COMPONENT development)

install(DIRECTORY python/fairfetch python/fairfetch_fsspec-1.dist-info
  DESTINATION lib/python3/dist-packages COMPONENT python PATTERN __pycache__ EXCLUDE)
install(DIRECTORY docs examples DESTINATION share/doc/fairfetch COMPONENT documents)
install(FILES README.md CHANGELOG.md CONTRIBUTING.md KNOWN_ISSUES.md
  DESTINATION share/doc/fairfetch COMPONENT documents)

# The units name the program by its path, which is known only when it is installed.
foreach(role server agent controller)
  install(CODE "
    set(role ${role})
    set(nice_limit $<IF:$<STREQUAL:${role},agent>,-20,+0>)
    set(stop_limit $<IF:$<STREQUAL:${role},server>,infinity,90s>)
    configure_file(${PROJECT_SOURCE_DIR}/packaging/daemon.service.in
      ${PROJECT_BINARY_DIR}/fairfetch-${role}@.service @ONLY)" COMPONENT units)
  install(FILES ${PROJECT_BINARY_DIR}/fairfetch-${role}@.service
    DESTINATION lib/systemd/system COMPONENT units)
endforeach()
foreach(target reboot poweroff soft-reboot)
  install(FILES packaging/shutdown.conf RENAME fairfetch.conf
    DESTINATION lib/systemd/system/${target}.target.d COMPONENT units)
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_SET_DESTDIR ON)
set(CPACK_INSTALL_PREFIX /usr)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The fairfetch authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "${PROJECT_DESCRIPTION}")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "etcd-client, etcd-server, fuse3, python3-numpy")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/postinst
  ${PROJECT_SOURCE_DIR}/packaging/prerm)
include(CPack)
