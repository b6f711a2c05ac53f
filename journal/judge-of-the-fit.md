# The judge of the fit
