// A connection to one server of rows, in the parameter server's protocol or in Valkey's.
#pragma once

#include <array>
#include <boost/asio.hpp>
#include <cstring>
#include <span>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "wire.h"

namespace whole_programs {

class Link {
 public:
  Link(boost::asio::io_context& context, const std::string& host, const std::string& port)
      : socket_(context) {
    boost::asio::connect(socket_, boost::asio::ip::tcp::resolver(context).resolve(host, port));
    socket_.set_option(boost::asio::ip::tcp::no_delay(true));
  }
  virtual ~Link() = default;

  // Sends without waiting for an answer. `rows` has one for each id, or is empty.
  virtual void send(const Request& request, std::span<const Id> ids,
                    std::span<const char> rows) = 0;

  // Waits for some of the rows of a read. They last until the next call.
  struct Arrival {
    const char* first;
    std::size_t stride;
    std::size_t count;
  };
  virtual Arrival receive() = 0;

  // Returns once the server has done all that was sent.
  virtual void wait() = 0;

 protected:
  void write(std::array<boost::asio::const_buffer, 3> parts) { boost::asio::write(socket_, parts); }

  // At least one record and at most `most`, whole. They last until the next call.
  std::span<const char> records(std::size_t record_bytes, std::size_t most) {
    if (end_ - start_ < record_bytes) {
      std::memmove(inbox_.data(), inbox_.data() + start_, end_ - start_);
      end_ -= std::exchange(start_, 0);
      while (end_ < record_bytes) end_ += socket_.read_some(boost::asio::buffer(inbox_) + end_);
    }
    const std::size_t bytes = std::min(most, (end_ - start_) / record_bytes) * record_bytes;
    return {inbox_.data() + std::exchange(start_, start_ + bytes), bytes};
  }

  void expect(std::string_view answer) {
    const auto found = records(answer.size(), 1);
    if (answer != std::string_view(found.data(), found.size())) {
      throw std::runtime_error("a server answered " + std::string(found.begin(), found.end()));
    }
  }

 private:
  boost::asio::ip::tcp::socket socket_;
  std::vector<char> inbox_ = std::vector<char>(kPartBytes);
  std::size_t start_ = 0;
  std::size_t end_ = 0;
};

class ParameterServerLink : public Link {
 public:
  using Link::Link;

  void send(const Request& request, std::span<const Id> ids, std::span<const char> rows) override {
    row_bytes_ = request.row_bytes;
    write(
        {{{&request, sizeof request}, {ids.data(), ids.size_bytes()}, {rows.data(), rows.size()}}});
  }

  Arrival receive() override {
    const auto rows = records(row_bytes_, kPartBytes);
    return {rows.data(), row_bytes_, rows.size() / row_bytes_};
  }

  void wait() override {
    send({Operation::kWait, 0, 0, 0, 0}, {}, {});
    expect(".");
  }

 private:
  std::size_t row_bytes_ = 0;
};

// One value for each row, under the 4 bytes of its id. Every record of an answer then has the same
// length, so nothing is parsed.
class ValkeyLink : public Link {
 public:
  using Link::Link;

  void send(const Request& request, std::span<const Id> ids, std::span<const char> rows) override {
    if (request.operation == Operation::kCreate) return;
    row_bytes_ = request.row_bytes;
    value_head_ = "$" + std::to_string(row_bytes_) + "\r\n";
    if (request.operation == Operation::kRead) {
      command_ = array_head(1 + ids.size()) + "$4\r\nMGET\r\n";
      for (const Id id : ids) append_key(id);
      awaited_head_ = array_head(ids.size());
    } else if (request.operation == Operation::kWrite) {
      command_ = array_head(1 + 2 * ids.size()) + "$4\r\nMSET\r\n";
      for (std::size_t i = 0; i < ids.size(); ++i) {
        append_key(ids[i]);
        command_.append(value_head_).append(&rows[i * row_bytes_], row_bytes_).append("\r\n");
      }
      ++unconfirmed_;
    } else {
      throw std::invalid_argument("Valkey only stores rows and reads them");
    }
    write({boost::asio::buffer(command_)});
  }

  Arrival receive() override {
    if (!awaited_head_.empty()) expect(std::exchange(awaited_head_, {}));
    const std::size_t stride = value_head_.size() + row_bytes_ + 2;
    const auto values = records(stride, kPartBytes);
    return {values.data() + value_head_.size(), stride, values.size() / stride};
  }

  void wait() override {
    for (; unconfirmed_ > 0; --unconfirmed_) expect("+OK\r\n");
  }

 private:
  static std::string array_head(std::size_t count) { return "*" + std::to_string(count) + "\r\n"; }

  void append_key(Id id) {
    char key[] = "$4\r\n....\r\n";
    std::memcpy(key + 4, &id, sizeof id);
    command_.append(key, sizeof key - 1);
  }

  std::size_t row_bytes_ = 0;
  std::size_t unconfirmed_ = 0;
  std::string command_;
  std::string value_head_;
  std::string awaited_head_;
};

}  // namespace whole_programs
