# Python, the examples and `fairfetch run`, as their users meet them.
function(python_test name file)
  add_test(NAME python.${name} WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
    COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${file} ${ARGN})
  set_tests_properties(python.${name} PROPERTIES LABELS python COST 30  # Long, so they start first.
    ENVIRONMENT "FAIRFETCH_PREFIX=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/python")
endfunction()

python_test(run_forks test_run.py -k "calls and fork")
python_test(run_calls test_run.py -k "calls and not fork")
python_test(run_real_programs test_run.py -k real_programs)
python_test(run_memory test_run.py -k memory_may)
python_test(run_old_kernels test_run.py -k old_kernels)
python_test(run_processes test_run.py -k processes_may)
python_test(run_command test_run.py
  -k "not (calls or real_programs or memory_may or old_kernels or processes_may)")
if(NOT FAIRFETCH_SANITIZE)  # Python can't load a sanitized library.
  python_test(package test_package.py)
  python_test(formats test_formats.py)
  python_test(updates test_updates.py)
  python_test(workers test_workers.py)
  python_test(listing test_listing.py)
  python_test(file test_file.py)
  python_test(graph test_graph.py)
  python_test(lookahead test_lookahead.py)
  python_test(lifetimes test_lifetimes.py)
  python_test(store test_store.py)
  python_test(staging test_staging.py)
  python_test(copying test_copying.py)
  python_test(recipe test_recipe.py)
  python_test(commands test_commands.py)
  python_test(examples test_examples.py)
endif()
