// What the parameter server and its clients say to each other.
#pragma once

#include <cstddef>
#include <cstdint>

namespace whole_programs {

using Id = std::uint32_t;

enum class Operation : std::uint32_t {
  kCreate,  // Makes a table of `count` rows of zeros. No answer.
  kWrite,   // Followed by `count` ids, and then their rows. No answer.
  kStep,    // The same, but the rows are gradients for row-wise Adagrad. No answer.
  kRead,    // Followed by `count` ids. The answer is their rows.
  kSave,    // Writes the rows and then Adagrad's sums to the server's file. No answer.
  kWait,    // The answer is one byte, once all that the connection has asked for is done.
};

struct Request {
  Operation operation;
  std::uint32_t table;
  std::uint32_t row_bytes;
  std::uint32_t count;
  float learning_rate;
};

constexpr std::size_t kMostTables = 2;

// Rows move in parts of about this size, which stay in a core's cache between their two copies.
constexpr std::size_t kPartBytes = 128 << 10;

// How many rows ahead of its copy a loop asks the processor for one.
constexpr std::size_t kPrefetchRows = 12;

inline void prefetch(const void* row, std::size_t row_bytes) {
  for (std::size_t at = 0; at < row_bytes; at += 64) {
    __builtin_prefetch(static_cast<const char*>(row) + at);
  }
}

}  // namespace whole_programs
