# The client library and the wheel need nothing of their host but the C and C++ runtimes.

# The library is loaded beside other people's Abseil, fmt and ISA-L, so it defines the little that
# it uses of their shared libraries, which --as-needed then drops. tests/packaging/check.sh fails if
# it comes to use more.
file(GLOB sources CONFIGURE_DEPENDS packaging/standalone/*.cpp)
add_library(ff_standalone OBJECT ${sources})
target_link_libraries(ff_standalone PRIVATE ff_base absl::flat_hash_map)
target_link_libraries(fairfetch_shared PRIVATE ff_standalone)
# Unused parts of its private libstdc++ would need glibc 2.36, and the rest of the wheel needs 2.35.
target_link_options(fairfetch_preload PRIVATE LINKER:--gc-sections)

# The commands have their processes to themselves, so the wheel carries their shared libraries.
# The other forms use the host's, which get its security updates. Unlike a RUNPATH, an RPATH also
# holds for the libraries' own libraries, and comes before LD_LIBRARY_PATH.
set(bundled lib/fairfetch/bundled)
foreach(program fairfetch fairfetch_lab)
  target_link_options(${program} PRIVATE LINKER:--disable-new-dtags)
  set_target_properties(${program} PROPERTIES
    INSTALL_RPATH $ORIGIN/../${bundled} BUILD_WITH_INSTALL_RPATH ON)
endforeach()
# A wheel can't hold a link, so each is copied under the name by which it is loaded.
install(CODE "set(folder \"\${CMAKE_INSTALL_PREFIX}/${bundled}\")" COMPONENT wheel EXCLUDE_FROM_ALL)
install(CODE [[
  file(GET_RUNTIME_DEPENDENCIES RESOLVED_DEPENDENCIES_VAR libraries
    EXECUTABLES "$<TARGET_FILE:fairfetch>" "$<TARGET_FILE:fairfetch_lab>"
    PRE_EXCLUDE_REGEXES "^(ld-linux.*|lib(c|dl|m|pthread|rt|gcc_s|stdc..))[.]so")
  file(MAKE_DIRECTORY "${folder}")
  foreach(library ${libraries})
    get_filename_component(name "${library}" NAME)
    file(COPY_FILE "${library}" "${folder}/${name}")
  endforeach()]] COMPONENT wheel EXCLUDE_FROM_ALL)

# install_licenses(PACKAGES NAME... WITH OPTION...) installs the notices of Debian's packages.
function(install_licenses)
  cmake_parse_arguments(PARSE_ARGV 0 "" "" "" "PACKAGES;WITH")
  foreach(package ${_PACKAGES})
    install(FILES /usr/share/doc/${package}/copyright RENAME ${package}
      DESTINATION share/fairfetch/licenses OPTIONAL ${_WITH})
  endforeach()
endfunction()
# Of the code that is compiled in, and of the libraries that only the wheel carries.
install_licenses(WITH COMPONENT runtime PACKAGES libabsl-dev libcli11-dev
  libfccp-dev libfmt-dev libmsgpack-cxx-dev libspdlog-dev libtomlplusplus-dev libxxhash-dev
  nlohmann-json3-dev)
install_licenses(WITH COMPONENT wheel EXCLUDE_FROM_ALL PACKAGES libfuse3-dev libisal-dev libssl-dev)
# The notices of Abseil and OpenSSL only name it.
install(FILES /usr/share/common-licenses/Apache-2.0 DESTINATION share/fairfetch/licenses OPTIONAL
  COMPONENT runtime)
install(FILES /usr/share/common-licenses/LGPL-2.1 DESTINATION share/fairfetch/licenses OPTIONAL
  COMPONENT wheel EXCLUDE_FROM_ALL)  # libfuse's.
