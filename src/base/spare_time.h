#pragma once

namespace tidecp {

// How many processors' worth of time other programs left to this process, used or not, between two
// recent calls that were a second or more apart. Zero if that is not known. Any thread may call it.
double processors_left();

}  // namespace tidecp
