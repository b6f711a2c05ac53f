#pragma once

#include <deque>
#include <future>

#include "base/wire.h"
#include "tools/ingest/destination.h"
#include "tools/ingest/plan.h"

namespace tidecp::ingest {

// The cursors SENSOR~HASH~0 and so on, as they were when this was made. They have no rows, hold
// what a log's cursor has no room for, and expire with their day. Borrows the destination.
class Pages {
 public:
  static std::string prefix_of(const Plan& plan, uint32_t reading, int64_t day, uint64_t kind);

  Pages(Destination& destination, std::string prefix, int64_t day);

  size_t size() const { return found_.slots.size(); }

  template <class T>
  T read(size_t page) const {
    const Bytes bytes = bytes_of(page);
    wire::Reader reader(bytes);
    reader.format("a page of counted connections", kFormat, kFormat);
    return reader.get<T>();
  }

  // Begins to store a page, unless it is as it was. With size() it adds one. Once for each.
  template <class T>
  void write(size_t page, const T& content) {
    wire::Writer writer;
    writer.put(kFormat);
    writer.put(content);
    put(page, writer.take());
  }

  // Waits for those. Returns false if another run had changed one of them first.
  bool flush();

 private:
  static constexpr uint32_t kFormat = 1;

  Bytes bytes_of(size_t page) const;
  void put(size_t page, const Bytes& bytes);
  void await_oldest();

  Destination& destination_;
  const std::string prefix_;
  const int64_t day_;
  Slots found_;
  uint64_t free_ = 0;
  bool has_conflict_ = false;
  std::deque<std::future<void>> flights_;
};

}  // namespace tidecp::ingest
