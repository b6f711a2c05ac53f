#pragma once

// The sensors and rows of a token that is bound to sites.

#include "serve/call.h"
#include "serve/services.h"

namespace tidecp::serve {

// The producers that a caller may know of. One that is not bound has all.
class OwnProducers {
 public:
  // As this node knows them now.
  OwnProducers(const Services& services, const Caller& caller);

  bool has(std::string_view producer) const {
    return !sensors_ || sensors_->contains(ledger::sensor_of(producer));
  }

 private:
  std::optional<std::set<std::string, std::less<>>> sensors_;
};

// Notes that the producer's sensor sends for these sites, where the empty name stands for none.
// Throws a Rejection of 403 if the caller is bound, and the sites, the sensor or some rows are not
// its own. The entries have not been placed at their sites yet.
void claim_batch(const Services& services, const Caller& caller, const std::string& producer,
                 Names sites, const tensor::Entries& entries);

}  // namespace tidecp::serve
