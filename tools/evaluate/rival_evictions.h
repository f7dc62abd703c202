// Well-known eviction rules, to compare with the product's. They know nothing of probation.
#pragma once

#include "cache/eviction.h"
#include "workload/trace.h"

namespace ff {

// S3-FIFO (Yang and others, SOSP 2023).
std::unique_ptr<Eviction> make_s3_fifo(std::size_t capacity);
// ARC (Megiddo and Modha, FAST 2003), but that it evicts before it sees the incoming block.
std::unique_ptr<Eviction> make_arc(std::size_t capacity);
// W-TinyLFU (Einziger and others, 2017), with a 1% window and exact counts in place of a sketch.
std::unique_ptr<Eviction> make_tiny_lfu(std::size_t capacity);
// Belady's rule, which knows the trace: the limit. `step` is the index of the one under way.
std::unique_ptr<Eviction> make_belady(std::size_t capacity, const Trace& trace,
                                      const std::size_t& step);

}  // namespace ff
