# Parsing the same headers is most of the time that a sanitized build takes, so those builds compile
# several files of a folder as one unit. Such files can't define the same name, even in an unnamed
# namespace. The release build goes file by file: it shows a missing #include, and clang-tidy reads
# its flags.

# fairfetch_batch(TARGET FILES) gives a sanitized TARGET batches of at most so many files on average.
#
# A file's batch follows from a hash of its name, and a folder that grows splits each batch in two.
# So adding a file never brings two others together, as it would with CMake's own batches.
function(fairfetch_batch target most_files)
  if(NOT FAIRFETCH_SANITIZE)
    return()
  endif()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
  # These would depend on which files share the batch. The release build keeps them.
  target_compile_options(${target} PRIVATE -Wno-shadow
    "$<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage;-Wno-maybe-uninitialized>")
  get_target_property(sources ${target} SOURCES)
  list(FILTER sources INCLUDE REGEX "\\.cpp$")
  foreach(source ${sources})
    cmake_path(ABSOLUTE_PATH source)
    cmake_path(GET source PARENT_PATH folder)
    file(GLOB neighbours ${folder}/*.cpp)
    list(LENGTH neighbours files)
    set(batches 1)
    while(files GREATER most_files)
      math(EXPR files "(${files} + 1) / 2")
      math(EXPR batches "${batches} * 2")
    endwhile()
    cmake_path(GET source FILENAME name)
    string(MD5 hash ${name})
    string(SUBSTRING ${hash} 0 4 hash)
    math(EXPR batch "0x${hash} % ${batches}")
    cmake_path(GET folder FILENAME folder)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${folder}_${batch})
  endforeach()
endfunction()
