// A call from Python that may run for long: it lets go of the GIL, shares its work among threads,
// and ends early on Ctrl-C or on any thread's error.
#pragma once

#define Py_LIMITED_API 0x03090000
#include <Python.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <stdexcept>
#include <string>
#include <thread>

// Becomes a Python exception. With no type, one has been set already.
struct Failure : std::runtime_error {
  Failure(PyObject* exception_type, const std::string& message, int library_status = 0)
      : std::runtime_error(message), type(exception_type), status(library_status) {}

  PyObject* type;
  int status;  // An ff_status, for fairfetch.Error.
};

class LongCall {
 public:
  // As in _graphs/csr.py.
  struct Options {
    PyObject* library_error;  // Makes a fairfetch.Error from a status and a message.
    std::int64_t threads;
    bool handles_signals;  // Only Python's main thread does.
  };

  // The caller has the GIL, and `body` runs without it. A failure leaves an exception set.
  static void run(const Options& options, const std::function<void(LongCall&)>& body);

  // Runs `work` on up to `most` threads at once, of which this is one.
  void on_threads(std::int64_t most, const std::function<void()>& work);
  // Throws if the call should end. Each thread calls it every few milliseconds, or more often.
  void check();
  // Throws unless `work`, which runs with the GIL, returns true. Only for the calling thread.
  void with_gil(const std::function<bool()>& work);
  [[noreturn]] void fail_with(int status) const;

  [[nodiscard]] std::int64_t threads() const { return options_.threads; }

 private:
  using Clock = std::chrono::steady_clock;

  explicit LongCall(const Options& options);
  void handle_signals();

  const Options options_;
  const std::thread::id caller_ = std::this_thread::get_id();
  Clock::time_point signals_due_;
  std::atomic<bool> is_stopping_ = false;
  PyThreadState* python_;
};
