// A table with an optimizer's state, through the C ABI.
#pragma once

#include <fairfetch/bags.h>

#include <memory>
#include <string>
#include <vector>

#include "session.h"

namespace promise {

using Ids = std::vector<std::uint64_t>;

struct Close {
  void operator()(ff_region* region) const { ff_close(region); }
};
using Handle = std::unique_ptr<ff_region, Close>;

enum class Layout : std::uint8_t { kStateInline, kStateApart, kKeyed };

struct Shape {
  std::uint64_t rows;
  std::uint32_t columns;
  ff_element element;  // FF_FLOAT32 or FF_FLOAT64.
  ff_rule rule;
  Layout layout;

  [[nodiscard]] std::size_t element_bytes() const { return element == FF_FLOAT64 ? 8 : 4; }
  [[nodiscard]] std::size_t row_bytes() const { return columns * element_bytes(); }
};

// Vectors of floats or doubles. They start as NaN, so that a call which leaves them alone shows.
class Vectors {
 public:
  Vectors(std::size_t count, std::size_t stride, std::size_t element_bytes)
      : stride_(stride), element_bytes_(element_bytes), bytes_(count * stride, std::byte{0xff}) {}

  [[nodiscard]] double get(std::size_t vector, std::size_t column) const;
  void set(std::size_t vector, std::size_t column, double number);
  void* data() { return bytes_.data(); }

 private:
  std::size_t stride_;
  std::size_t element_bytes_;
  std::vector<std::byte> bytes_;
};

class TrainedTable {
 public:
  static void create(Session& session, const std::string& name, const Shape& shape);
  // These two throw if the table or its state can't be opened. A sealed one's state never can.
  TrainedTable(Session& session, const std::string& name, const Shape& shape);
  TrainedTable(Session& session, Handle region, const Shape& shape);

  [[nodiscard]] const Shape& shape() const { return shape_; }
  [[nodiscard]] ff_region* region() const { return region_.get(); }
  [[nodiscard]] std::size_t state_columns() const;
  [[nodiscard]] Vectors new_rows(std::size_t count) const;
  [[nodiscard]] Vectors new_states(std::size_t count) const;

  [[nodiscard]] ff_rows rows(const Ids& ids, void* data) const;
  // Its epsilon is so large that Adagrad divides by just that, and its learning rate is the same.
  // So it takes the gradient from the row and adds its square to the state, both exactly.
  [[nodiscard]] ff_step step(const Ids& ids, void* data) const;

 private:
  Shape shape_;
  Handle region_;
  Handle state_;
  std::size_t state_bytes_ = 0;
};

Handle open_handle(Session& session, const std::string& name);

// Records the attempt. Gives the copies, which are none if it has failed, and when it was made.
struct Snapshot {
  Snapshot(Session& of, const std::vector<ff_region*>& regions, bool writable = false);
  ~Snapshot();
  Snapshot(const Snapshot&) = delete;
  Snapshot& operator=(const Snapshot&) = delete;

  Session& session;
  std::vector<std::string> names;
  std::vector<Handle> copies;
  std::int64_t start_ns = now_ns();
  std::int64_t end_ns = 0;
};

}  // namespace promise
