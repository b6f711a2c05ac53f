#include "cp/update_policy.h"

#include "cp/model.h"

namespace tidecp::cp {

const UpdatePolicy kUpdatePolicy;

}  // namespace tidecp::cp
