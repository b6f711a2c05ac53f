#pragma once

#include <memory>

#include "cluster/ledger/records.h"
#include "versions/location.h"

namespace tidecp::ledger {

// An immutable value that many versions may share. It is encoded as the value itself.
template <class T>
class Shared {
 public:
  Shared() : Shared(T()) {}
  explicit Shared(T value) : value_(std::make_shared<const T>(std::move(value))) {}

  const T& operator*() const { return *value_; }
  const T* operator->() const { return value_.get(); }
  const std::shared_ptr<const T>& pointer() const { return value_; }

  void write(wire::Writer& writer) const { writer.put(*value_); }
  static Shared read(wire::Reader& reader) { return Shared(reader.get<T>()); }

 private:
  std::shared_ptr<const T> value_;
};

struct Retired {
  uint64_t id = 0;
  Version born = 0;
  Version retired = 0;  // The first version without it.
};

// A published version, as every node knows it.
struct Published {
  Version version = 0;
  AttemptNumber attempt = 0;
  uint64_t index = 0;  // Of the record that published it.
  StripeNumber through = 0;
  uint64_t batches = 0;  // How many it covers.
  Shared<partition::Placement> placement;
  Shared<std::vector<NodeId>> workers;
  Figures figures;
  std::vector<Version> born;             // For each column.
  Shared<std::vector<Retired>> retired;  // The most recent few hundred, oldest first.

  versions::Location location() const {
    return {version, attempt, placement.pointer(), workers.pointer()};
  }
};

}  // namespace tidecp::ledger
