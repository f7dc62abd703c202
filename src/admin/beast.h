// Boost's Asio and Beast. Slow to compile: include it only from sources.
#pragma once

// ThreadSanitizer does not support fences, and Asio's locks order its handlers without them.
#define BOOST_ASIO_DISABLE_FENCED_BLOCK
// Unused, and Boost 1.74's coroutines don't compile with GCC 12.
#define BOOST_ASIO_DISABLE_CO_AWAIT
#define BOOST_BEAST_USE_STD_STRING_VIEW

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <limits>

#include "admin/message.h"
#include "base/file_descriptor.h"

namespace ff {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using ErrorCode = boost::system::error_code;
using Socket = asio::ip::tcp::socket;

// Asio's own sockets would be inherited by child processes. It never looks at the family given.
inline ErrorCode adopt(Socket& socket, FileDescriptor descriptor) {
  ErrorCode error;
  std::ignore = socket.assign(asio::ip::tcp::v4(), descriptor.get(), error);
  if (!error) std::ignore = descriptor.release();
  return error;
}

// Calls `done` with the length of the head at the start of `input`, or with not_found if it is too
// long. Beast's own limit counts only the headers that arrive together.
template <typename Done>
void read_head(Socket& socket, std::string& input, Done done) {
  asio::async_read_until(socket, asio::dynamic_buffer(input, kMaxHeadBytes), "\r\n\r\n",
                         std::move(done));
}

// Takes the head off `input`. False if it is malformed.
template <typename Parser>
bool parse_head(Parser& parser, std::string& input, std::size_t length) {
  parser.header_limit(kMaxHeadBytes);
  parser.body_limit(std::numeric_limits<std::uint64_t>::max());
  ErrorCode error;
  parser.put(asio::buffer(input.data(), length), error);
  input.erase(0, length);
  return !error && parser.is_header_done();
}

// Fills `body` with `length` bytes, of which `input` may have the first.
template <typename Done>
void read_body(Socket& socket, std::string& input, std::string& body, std::size_t length,
               Done done) {
  body = input.substr(0, length);
  input.erase(0, length);
  const std::size_t missing = length - body.size();
  asio::async_read(socket, asio::dynamic_buffer(body), asio::transfer_exactly(missing),
                   std::move(done));
}

}  // namespace ff
