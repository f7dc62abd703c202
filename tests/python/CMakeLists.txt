# Python, the examples and `fairfetch run`, as their users meet them.
file(GLOB unlisted CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} test_*.py)

function(python_test name file)
  add_test(NAME python.${name} WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
    COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${file} ${ARGN})
  set_tests_properties(python.${name} PROPERTIES LABELS python COST 30  # Long, so they start first.
    ENVIRONMENT "FAIRFETCH_PREFIX=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/python")
  list(REMOVE_ITEM unlisted ${file})
  set(unlisted ${unlisted} PARENT_SCOPE)
endfunction()

python_test(run_forks test_run.py -k "calls and fork")
python_test(run_calls test_run.py -k "calls and not fork")
python_test(run_real_programs test_run.py -k real_programs)
python_test(run_memory test_run.py -k memory_may)
python_test(run_processes test_run.py -k processes_may)
python_test(run_command test_run.py
  -k "not (calls or real_programs or memory_may or processes_may)")
python_test(same_result test_same_result.py -k "not (overlap or workers or pages or hold)")
python_test(same_result_pages test_same_result.py -k "(pages or hold) and not (overlap or workers)")
python_test(same_result_moves test_same_result.py -k "workers or (overlap and not fork)")
python_test(same_result_forks test_same_result.py -k "overlap and fork")
python_test(paging_outages test_paging_outages.py)
python_test(run_signals test_run_signals.py)
python_test(troubled_daemons test_troubled_daemons.py)
if(NOT FAIRFETCH_SANITIZE)  # Python can't load a sanitized library.
  python_test(local_folders test_local_folders.py -k "not minutes")
  python_test(slow_fill test_local_folders.py -k minutes)
  # Every other file is one test, but for those that ./dev test runs in its stage for frameworks.
  list(FILTER unlisted EXCLUDE REGEX "^test_(pyg|torch|fsspec|columns|data_loaders|frameworks)")
  foreach(file ${unlisted})
    string(REGEX REPLACE "^test_(.*)\\.py$" "\\1" name ${file})
    python_test(${name} ${file})
  endforeach()
endif()
